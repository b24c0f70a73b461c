"""Additions to labharness for the scripts in this directory."""
import os
import pathlib
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable

from labharness import Lab, SetupError, SSHClient, run_scenario

Verdict = tuple[bool, object, object]
SOURCE = "198.18.1.1"
RULES = "version: 1\nhold_timeout_ms: 30000\nescalate_unsupported: true\nescalate: {ssh: [escalate_now], mysql: [escalate_now]}\n"


def run_small_scenario(scenario: Callable[[Lab], Verdict], protocol: str, *flags: str) -> None:
    run_scenario(scenario, "--cheap", f"{protocol}=1", "--full", "1", "--agents", "1", *flags)


def run_external_scenario(scenario: Callable[[Lab], Verdict]) -> None:
    """The full machine is examples/attach/full-ssh.yaml. Commands may write only to its private /tmp."""
    if "SCENARIO_LAB_DIRECTORY" in os.environ:
        run_scenario(scenario)
    with tempfile.TemporaryDirectory(prefix="attachment-") as directory:
        for name in ("full-ssh.yaml", "sshd.sh"):
            shutil.copy(f"examples/attach/{name}", directory)
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", f"{directory}/key"], check=True)
        run_small_scenario(scenario, "ssh", "--attach", f"{directory}/full-ssh.yaml")


def wait_until(predicate: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def require_equal(actual: object, expected: object, description: str) -> None:
    if actual != expected:
        raise SetupError(f"{description}: expected {expected!r}, got {actual!r}")


def apply_long_hold(lab: Lab) -> None:
    """Makes the text escalate_now escalate, with a hold timeout that suffices on a loaded host."""
    path = pathlib.Path(lab.directory, "long-hold.yaml")
    path.write_text(RULES)
    lab.run_command("rules", "apply", str(path))


def escalate_session(lab: Lab, client: SSHClient) -> None:
    """Needs apply_long_hold."""
    client.run_command("echo escalate_now", 40)
    wait_for_handoff(lab, client.source)


def wait_for_handoff(lab: Lab, source: tuple[str, int]) -> None:
    if not wait_until(lambda: lab.find_session(source).get("tier") == "full", 30):
        raise SetupError("no handoff in 30 s: " + lab.show_session(lab.find_session(source)["id"]))


def wait_for_checkpoint(lab: Lab, proxy_name: str) -> None:
    """Returns when the backup has a checkpoint of the proxy's only session."""
    url, prefix = f"https://{lab.get_node(proxy_name)['address']}:7405/metrics", f"{lab.directory}/pki/operator"
    command = ("curl", "--silent", "--insecure", "--noproxy", "*", "--cert", f"{prefix}.crt", "--key", f"{prefix}.key", url)
    time.sleep(2)  # The gauge may still count a checkpoint that precedes the last command.
    if not wait_until(lambda: re.search(r"(?m)^decoysplice_sessions_checkpointed\S* 1$", lab.run_in_namespace("operator", *command)), 20):
        raise SetupError(f"{proxy_name} has no checkpoint after 20 s")
