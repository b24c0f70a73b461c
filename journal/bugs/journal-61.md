# journal-61: some deployments were never tested

State: open

The project had recorded this limit. It has no script.

`TestIPv6TunnelCarriesBothFamilies` now covers IPv6 tunnels, and passed at once.

KVM, real libvirt beyond one check, other kernels, real NICs, a WAN and clients other than Linux still need other machines.
