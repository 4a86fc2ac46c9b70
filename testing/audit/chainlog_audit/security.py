"""The trusted authority and the credential that all recorded clients use."""

import ssl
import subprocess
from pathlib import Path


class ClientSecurity:
    """Without files, clients use neither TLS nor a credential."""

    def __init__(self, ca_file: Path | None = None, credential_file: Path | None = None) -> None:
        self.tls_context: ssl.SSLContext | None = None
        self.credential = ""
        self.environment: dict[str, str] = {}
        if ca_file and credential_file:
            self.tls_context = ssl.create_default_context(cafile=ca_file)
            self.credential = credential_file.read_text().strip()
            self.environment["CHAINLOG_CA_FILE"] = str(ca_file)
            self.environment["CHAINLOG_CREDENTIAL_FILE"] = str(credential_file)


def create_local_security(executable: Path, member_directory: Path) -> ClientSecurity:
    """Writes `member_directory` for loopback, and an authority and a credential beside it."""
    authority = ["--authority", str(member_directory.with_name("authority"))]
    member = ["--out", str(member_directory), "--hosts", "127.0.0.1"]
    subprocess.check_output([executable, "certificate", "create", *authority, *member])
    grant = ["--allow", "append,read,admin", "--topics", "*", "--client-id", "*"]
    credential = subprocess.check_output([executable, "credential", "issue", *authority, *grant])
    credential_file = member_directory.with_name("credential")
    credential_file.write_bytes(credential)
    return ClientSecurity(member_directory / "ca.crt", credential_file)
