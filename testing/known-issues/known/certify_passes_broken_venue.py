"""`venue certify` passes a venue whose execute returns the lots to the book.

--control certifies the unchanged example.
"""

from __future__ import annotations

import subprocess
import tempfile
from pathlib import Path

from support import compile_example_venue, require, run_test


def test_certification(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    old_text = "tradedLots.addAndGet(part.slice().lots());"
    new_text = old_text if is_control else "part.book().releaseSlice(part.slice()); if (hold != null) continue;"
    with tempfile.TemporaryDirectory(prefix="known-") as directory:
        command = compile_example_venue(launcher, Path(directory), old_text, new_text)
        result = subprocess.run([launcher, "venue", "certify", "--", *command], capture_output=True, text=True, timeout=170)
    print((result.stdout + result.stderr)[-300:])
    require(result.returncode in (0, 1), "the venue did not start")
    expected_code = 0 if is_control else 1
    return result.returncode != expected_code, f"exit code {expected_code}", f"exit code {result.returncode}"


if __name__ == "__main__":
    run_test(test_certification)
