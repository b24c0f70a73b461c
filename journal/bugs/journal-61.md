# journal-61: some deployments were never tested

State: open

The project had recorded this limit. It has no script.

They include KVM, real libvirt beyond one check, other kernels, real NICs and IPv6 tunnels.

No fix has been attempted.
