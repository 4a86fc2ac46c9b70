package io.chainlog.server.warmup;

import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.SecurityConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The private certificate authority of a warm-up, which has one only if the server uses TLS. */
final class WarmUpSecurity {
  static final Duration CERTIFICATE_VALIDITY = Duration.ofHours(1);

  private final @Nullable ClusterAuthority authority;
  private final SecurityConfig memberConfig;

  WarmUpSecurity(Path directory, boolean secure) throws IOException {
    if (secure) {
      Path memberDirectory = directory.resolve("member");
      authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
      authority.writeMemberDirectory(memberDirectory, List.of("127.0.0.1"), CERTIFICATE_VALIDITY);
      memberConfig = new SecurityConfig(memberDirectory, false);
    } else {
      authority = null;
      memberConfig = SecurityConfig.LOOPBACK_ONLY;
    }
  }

  @Nullable ClusterAuthority getAuthority() {
    return authority;
  }

  SecurityConfig getMemberConfig() {
    return memberConfig;
  }
}
