# Runs QEMU with the given arguments, and bridges the guest to the lab's link. The
# guest must configure the address and the gateway that this script prints.
set -e
ip -4 -brief address show eth0
ip route show default
ip address flush eth0
ip tuntap add tap0 mode tap 2>/dev/null || true # a restart finds both devices
ip link add br0 type bridge 2>/dev/null || true
ip link set eth0 master br0
ip link set tap0 master br0 up
ip link set br0 up
exec qemu-system-x86_64 -nodefaults -display none -serial stdio \
  -netdev tap,id=link,ifname=tap0,script=no,downscript=no -device virtio-net-pci,netdev=link "$@"
