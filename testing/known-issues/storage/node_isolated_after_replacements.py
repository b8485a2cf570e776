"""A voter on a disk from before its two peers were replaced never rejoins the cluster."""

import shutil
import signal

from storage_support import Cluster, require, run_test, wait_until


def test_rejoin(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher) as cluster:
        cluster.start_all()
        cluster.kill_process("C0")
        shutil.copytree(cluster.root / "C0", cluster.root / "C0.old")
        cluster.start_process("C0")
        for name in ["C1"] if is_control else ["C1", "C2"]:
            cluster.add_node()
            result = cluster.run_command("node", "drain", name, "--timeout", "40")
            require(result.returncode == 0, result.stderr)
            cluster.kill_process(name, signal.SIGTERM)
        cluster.kill_process("C0")
        shutil.rmtree(cluster.root / "C0")
        (cluster.root / "C0.old").rename(cluster.root / "C0")
        cluster.start_process("C0")
        is_ready = wait_until(lambda: cluster.is_ready("C0"), 120)
        print(cluster.describe_status(), cluster.read_log("C0")[-600:])
        observed = f"GET /ready at C0: {cluster.send_request('C0', 'GET', '/ready')}"
        return not is_ready, "C0, on its old disk, is READY within 120 s", observed


run_test(test_rejoin)
