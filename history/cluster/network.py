"""One network namespace for each node. The recorder's own namespace routes between them, so no cut affects a client."""

from pathlib import Path
from tempfile import NamedTemporaryFile

from history.cluster.commands import run_command

ROUTER_ADDRESS = "10.200.255.1"
NAMESPACE_DIRECTORY = Path("/run/netns")


async def create_router() -> None:
    NAMESPACE_DIRECTORY.mkdir(exist_ok=True)
    await run_command("mount", "-t", "tmpfs", "namespaces", NAMESPACE_DIRECTORY)
    await run_command("sh", "-ec", f"ip link set lo up; ip address add {ROUTER_ADDRESS}/32 dev lo")
    await run_command("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")


async def create_host(name: str, index: int) -> str:
    """Creates the namespace `name`, and returns its IP address."""
    gateway, address = f"10.200.{index}.1", f"10.200.{index}.2"
    script = f"""
        ip netns add {name}
        ip link add name host{index} type veth peer name uplink netns {name}
        ip address add {gateway}/24 dev host{index}
        ip link set dev host{index} up
        ip -n {name} address add {address}/24 dev uplink
        ip -n {name} link set dev uplink up
        ip -n {name} link set dev lo up
        ip -n {name} route add default via {gateway}
    """
    await run_command("sh", "-ec", script)
    return address


def get_host_prefix(name: str) -> list[str]:
    """Returns the command prefix that runs a program in the namespace `name`."""
    return ["nsenter", f"--net={NAMESPACE_DIRECTORY / name}"]


async def edit_cut_links(verb: str, links: list[tuple[str, str]], priority: int) -> None:
    """With the `verb` add, silently drops the packets from each first address to the second. `delete` undoes that."""
    rules = (f"rule {verb} priority {priority} from {source} to {target} blackhole\n" for source, target in links)
    # The rules of a partition of 100 validators exceed the limit of a command line.
    with NamedTemporaryFile("w") as file:
        file.writelines(rules)
        file.flush()
        await run_command("ip", "-batch", file.name)
