# Stamps that belong to an earlier packet

## The problem

A verifier stopped a round trip at the kernel's receive stamp. When Linux joins packets, the result keeps one of their stamps, and not always the
latest. A cheater can send the part of an answer that needs no key early, and the signature later. On IPv6 with receive packet steering, a key
11 km inside Wyoming was confirmed for Colorado in 31 tries of 50. We had read only IPv4's reassembly, and had taken "handled last" for "came last".

## What joins packets

This is from the source of Linux 6.12. A packet is stamped once, on entering `netif_receive_skb`, its list form or `netif_rx`, unless it has a stamp already
(`net_timestamp_check`). By default that is before it is steered to a core's queue. Reordering or splitting alone does no harm, since each packet keeps its own stamp.

| What | Where | The result's stamp | Over UDP, the verifier |
|---|---|---|---|
| A card's or hypervisor's merging, GRO on a card | `napi_gro_complete` | Taken after the merging | Believes it |
| IPv4 and IPv6 reassembly, also by connection tracking | `ip_frag_queue`, `ip6_frag_queue`, `nf_ct_frag6_queue` | Of the fragment handled last. Flow labels steer IPv6's fragments to different cores. IPv4's need two paths | Is told by `IP_RECVFRAGSIZE` and `IPV6_RECVFRAGSIZE`, and reads the clock |
| Reassembly of a tunnel's outer packet | The same. `skb_scrub_packet` clears a stamp only between namespaces, and `ip_rcv_core` forgets the fragments | The same, and the socket is not told | Reads the clock for every tunnel |
| Reassembly in a bridge's firewall, or in Open vSwitch | `br_nf_pre_routing`, `nf_ct_bridge_pre`, `nf_ct_handle_fragments` | The same, and the socket is not told | Reads the clock for every bridge |
| GRO after a tunnel or IPsec | `gro_cells_receive`, `udp_gro_receive_segment` | The first packet's, which splitting copies to each | Reads the clock for a stamp that it has just seen |
| `veth` between namespaces, loopback, `tun`, WireGuard | `skb_scrub_packet`, `loopback_xmit`, `wg_reset_packet` | A new one | Believes it |
| TCP's coalescing, backlog and out-of-order queue | `tcp_try_coalesce`, `tcp_add_backlog`, `tcp_update_recv_tstamps` | Of the last bytes in the stream, whenever they came | |

Interfaces are believed by a list of safe kinds, so a new kind of tunnel is safe by default. Each worker holds a netlink socket, and reads it after
each batch, so a change takes effect for packets that are already waiting.

## TCP

Nothing tells a TCP socket of fragments in general, so the options were these.

| Option | Outcome |
|---|---|
| Read the clock | Sound. Under load it adds a turn of the loop, up to 2 ms or 200 km. |
| `IPV6_2292PKTOPTIONS` | It tells of fragments only on IPv6, and only if the flow label is not zero. Not built. |
| The namespace's counts of reassembly | Connection tracking does not count IPv6's, and any stranger's fragment would cost everyone their stamps. Not built. |
| A socket filter in eBPF that reads the clock | It needs privileges. Not built. |
| **The stamp of the probe's acknowledgement** (`SOF_TIMESTAMPING_TX_ACK`) | Kept. The kernel reads its clock inside `tcp_ack`, after every kind of joining. If only one segment has come, that bounds all its bytes, on any interface. |

A system that acknowledges a probe at once, before its answer, sends two segments. After the first such answer, a socket filter drops bare
acknowledgements until the report. Only that first probe is timed by the clock. Linux does the same after a pause, so a connection that has been idle gets the filter at once, for about 25 µs of CPU. The filter is no part of the proof, which rests on the count of segments.

## The evidence

`.ci/stamps` plays each case against the running kernel, and changes each setting while the verifier runs. These are answers of 100 that were timed too short.

| Case | With the guards removed | As built |
|---|---|---|
| The key in Wyoming, confirmed of 50 | 49 | 0 |
| UDP in IPv6 fragments; with connection tracking | 97; 99 | 0; 0 |
| UDP in a VXLAN packet that came in fragments | 94 | 0 |
| UDP merged in a tunnel | 97 | 0 |
| TCP with the last byte first; with the acknowledgement first; in small segments | 100 each | 0 each |
| TCP in fragments, four ways | 0, as no receive stamp is used | 0 |

## What remains

Over UDP, a verifier cannot see an eBPF program with no qdisc that reassembles, unpacks or redirects, or an IPsec policy whose peer is the cheater. Neither is on by default.
[The options](bugs/hidden-packet-paths.md#what-is-left-and-why) are with the fix for `tc` and segment routing.
