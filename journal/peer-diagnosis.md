# Telling the operator about misconfigured peers

## Problem

A peer on another genesis, an incompatible release and a key in two processes all looked like a silent or slow peer.

## Options

None of these has numbers; they were chosen by argument, and the chosen ones are tested.

- **A duplicate key.** Two connections from one validator are normal after a simultaneous dial. Two process ids are normal after
  a power loss, whose old connection stays open. Data from the old id after the new hello proves nothing either, as it may have
  waited in the socket. Chosen: ping both after both hellos, and require both pongs. That needs no timing assumption. It misses
  twins that are never connected to one peer at the same time.
- **The other side's chain and version.** A server sees the offered ALPN name. A refused dialler gets only an alert, and cannot
  tell an old release from another chain. So it also offers the previous version, and abandons the handshake if that is chosen.
  A common ALPN name with the chain id in a hello would name both ids everywhere, but only for peers whose keys are in both genesis files.
- **`parameters`.** The hello carries the seven values instead of a digest, 56 bytes, so that the log can name the difference.
- **Lookups.** A pool of resolver threads only raises the number of slow names that block the rest, and a third of the operators
  may be faulty. Each lookup has a thread, with at most one for each peer.
- **Names with only IPv6 addresses.** Dialling was never at fault: `init` wrote a listener of `0.0.0.0` for every name. An existing
  `0.0.0.0` is not widened silently, because a firewall may cover only IPv4. It gets a warning.
- **Which of two processes gets the messages.** The newest connection used to send, which is right after a restart. With a copy of the keys
  it cut the real validator off, and only the peers logged why. Preferring the oldest would keep a forgotten process in place of its
  replacement. Chosen: once both have answered a ping, the process at the listed address, which one more dial identifies.
- **Failing dials.** One failure proves nothing, because a restart or a change of the set causes the same errors. A cause is logged after 10 s.
  A refused or unanswered connect is logged only while no peer is connected, since the status already lists a validator that is down.
