#!/usr/bin/env python3
"""Runs a command, and stops some of its descendants in random bursts, as a hypervisor's steal does.

steal_cpu.py SHARE MEAN_STALL_MS START_SECONDS PATTERN[,PATTERN...] COMMAND...

Each PATTERN is a regular expression for the command line of one process. The stalls and the gaps
between them are exponential, and a stall lasts at most five times its mean.
"""

import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path


def list_descendants(pid: int) -> list[int]:
    children = [
        int(child) for file in Path(f"/proc/{pid}/task").glob("*/children") for child in file.read_text().split()
    ]
    return children + [descendant for child in children for descendant in list_descendants(child)]


def find_process(root_pid: int, pattern: str) -> int:
    for pid in list_descendants(root_pid):
        command_line = Path(f"/proc/{pid}/cmdline").read_text().replace("\0", " ")
        if command_line.split(" ")[0].endswith("java") and re.search(pattern, command_line):
            return pid
    raise LookupError(f"no Java process below PID {root_pid} matches the pattern {pattern!r}")


def stall_process(pid: int, share: float, mean_stall_seconds: float, generator: random.Random) -> None:
    descriptor = os.pidfd_open(pid)
    try:
        while True:
            time.sleep(generator.expovariate(1) * mean_stall_seconds * (1 - share) / share)
            signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
            time.sleep(min(5, generator.expovariate(1)) * mean_stall_seconds)
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
    except ProcessLookupError:
        os.close(descriptor)


def main() -> int:
    share, mean_stall_ms, start_seconds = map(float, sys.argv[1:4])
    with subprocess.Popen(sys.argv[5:]) as command:
        time.sleep(start_seconds)
        for seed, pattern in enumerate(sys.argv[4].split(",")):
            arguments = (find_process(command.pid, pattern), share, mean_stall_ms / 1000, random.Random(seed))
            threading.Thread(target=stall_process, args=arguments, daemon=True).start()
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
