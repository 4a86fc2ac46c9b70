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


def create_certificate(executable: Path, directory: Path, hosts: list[str], *options: str) -> None:
    """Writes the security directory `directory`, and an authority beside it if there is none."""
    command = [str(executable), "certificate", "create", "--hosts", ",".join(hosts), *options]
    command += ["--authority", str(directory.with_name("authority")), "--out", str(directory)]
    subprocess.check_output(command)


def create_local_security(
    executable: Path, member_directory: Path, hosts: list[str]
) -> ClientSecurity:
    """Writes `member_directory`, and a credential for everything beside it."""
    create_certificate(executable, member_directory, hosts)
    authority = ["--authority", str(member_directory.with_name("authority"))]
    grant = ["--allow", "append,read,admin", "--topics", "*", "--client-id", "*"]
    credential = subprocess.check_output([executable, "credential", "issue", *authority, *grant])
    credential_file = member_directory.with_name("credential")
    credential_file.write_bytes(credential)
    return ClientSecurity(member_directory / "ca.crt", credential_file)
