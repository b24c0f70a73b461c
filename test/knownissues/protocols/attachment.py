"""Runs a labkit check in a lab with external hosts, whose files are in a temporary directory."""
import json
import os
import pathlib
import tempfile
from collections.abc import Callable

from labkit import LAB_VARIABLE, run_check

Check = Callable[[], tuple[bool, object, object]]


def run_attached_check(check: Check, attachment: dict[str, object], files: dict[str, str], cheap_decoys: str) -> None:
    """files maps names to contents. One named rules.yaml replaces the shipped rules."""
    if LAB_VARIABLE in os.environ:
        run_check(check)
        return
    with tempfile.TemporaryDirectory(prefix="decoysplice-attachment-") as directory_name:
        directory = pathlib.Path(directory_name)
        directory.chmod(0o755)
        for name, contents in {**files, "attachment.yaml": json.dumps({"version": 1, **attachment})}.items():
            (directory / name).write_text(contents)
        arguments = ["--attach", str(directory / "attachment.yaml"), "--cheap", cheap_decoys]
        if "rules.yaml" in files:
            arguments += ["--rules", str(directory / "rules.yaml")]
        run_check(check, arguments)
