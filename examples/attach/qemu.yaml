# Your own guest. Its disk has a snapshot "clean", saved with these same arguments
# while sshd ran. Each reset restarts QEMU, which loads it.
version: 1
hosts:
  - name: own-vm
    tier: full
    command: [sh, qemu.sh, -m, "1024", -smp, "2", -drive, "file=disk.qcow2,if=virtio", -loadvm, clean]
    set_identity: true
    services: {ssh: {port: 22, private_key_file: key}}
