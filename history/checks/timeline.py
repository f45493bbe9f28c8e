"""What the recorded faults imply for a set of validators."""

from itertools import pairwise

from history.checks.analysis import Analysis
from history.proofs.verifier import Epoch
from history.record import Fault

# During these, the node certainly sends nothing.
SILENT_KINDS = frozenset({"kill", "terminate", "drained_stop", "pause", "power_cut", "disk_loss"})


def has_quorum(members: set[str], threshold: int, faults: list[Fault]) -> bool:
    """Returns whether `threshold` members reach each other in both directions, directly or through others."""
    running = members - {fault.node for fault in faults if fault.kind in SILENT_KINDS}
    cut_links = {(fault.node, peer) for fault in faults for peer in fault.peers}
    reachable = {source: {target for target in running if (source, target) not in cut_links} for source in running}
    for relay in running:
        for targets in reachable.values():
            if relay in targets:
                targets.update(reachable[relay])
    return any(sum(node in reachable[peer] for peer in reachable[node]) >= threshold for node in running)


def list_outages(analysis: Analysis, epoch: Epoch) -> list[tuple[float, float]]:
    """Returns the intervals in which the validators of `epoch` certainly had no quorum."""
    faults, members = analysis.record.faults, analysis.get_members(epoch)
    outages: list[tuple[float, float]] = []
    for start, end in pairwise(sorted({time for fault in faults for time in (fault.start, fault.end)})):
        if not has_quorum(members, epoch.threshold, [fault for fault in faults if fault.start <= start < fault.end]):
            outages.append((outages.pop()[0] if outages and outages[-1][1] == start else start, end))
    return outages


def find_impaired_nodes(analysis: Analysis, start: float, end: float) -> set[str]:
    """Returns nodes without which no fault was in effect between those times. They include one end of each cut link."""
    faults = (fault for fault in analysis.record.faults if fault.start < end and start < fault.end)
    return {fault.peers[0] if len(fault.peers) == 1 else fault.node for fault in faults}
