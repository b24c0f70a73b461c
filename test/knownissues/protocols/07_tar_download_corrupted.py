#!/usr/bin/python3 -B
"""With an external sshd, `tar cf - DIRECTORY` returns a corrupt archive if mktemp preceded the handoff.

The host is that of examples/attach/full-ssh.yaml. With --control the handoff precedes mktemp.
"""
import io
import pathlib
import tarfile

import paramiko

from attachment import run_attached_check
from handoff_lab import force_handoff, open_connection, run_command
from labkit import IS_CONTROL

HOST = {"name": "vm-1", "tier": "full", "services": {"ssh": {"port": 22, "user": "root", "private_key_file": "key"}},
        "command": ["unshare", "--mount", "--uts", "--pid", "--mount-proc", "--kill-child", "sh", "sshd.sh", "22"]}


def generate_private_key() -> str:
    output = io.StringIO()
    paramiko.ECDSAKey.generate().write_private_key(output)
    return output.getvalue()


def check_archive() -> tuple[bool, object, object]:
    with open_connection() as transport:
        if IS_CONTROL:
            force_handoff(transport)
        directory = run_command(transport, "mktemp -d")[0].strip()
        if not directory.startswith("/tmp/tmp."):
            raise RuntimeError(f"mktemp returned {directory!r}")
        stdout, stderr, exit_status = run_command(transport, f"echo data > {directory}/file; tar cf - {directory}")
    if exit_status != 0:
        raise RuntimeError(f"tar exited with {exit_status}: {stderr}")
    expected_names = [directory[1:], f"{directory[1:]}/file"]
    try:
        names = tarfile.open(fileobj=io.BytesIO(stdout.encode("latin-1")), mode="r:").getnames()
    except tarfile.ReadError as error:
        return False, expected_names, f"exit status 0 and an archive with: {error}"
    return names == expected_names, expected_names, names


run_attached_check(check_archive, {"hosts": [HOST]},
                   {"key": generate_private_key(), "sshd.sh": pathlib.Path("examples/attach/sshd.sh").read_text()}, "ssh=3")
