# 400 public addresses on 400 cheap decoys and 60 virtual machines.
# `decoysplice config check --config fleet.yaml` prints what that carries.
version: 1

personas:
  server: server.yaml
  plant: plant.yaml

services:
  - addresses: 203.0.113.1-203.0.113.240
    persona: server
    ports: {22: ssh, 23: telnet, 25: smtp, 2222-2223: ssh, "*": raw}
  - addresses: 198.51.100.1-198.51.100.120
    persona: server
    ports: {22: ssh, 3306: mysql, 5432: postgres}
  - addresses: 198.51.100.121-198.51.100.160
    persona: plant
    ports: {23: telnet, 102: s7comm, 502: modbus}

# An entry with a count stands for that many: controller-1 at 10.10.0.11 to controller-3 at 10.10.0.13.
controllers:
  - {name: controller, count: 3, address: "10.10.0.11:7400"}
switches:
  - {name: switch, count: 2, address: "10.10.0.21:7420", uplink: eth1}

# Each of ten front machines runs a proxy, a capture node and an agent with 40 emulators.
proxies:
  - {name: proxy, count: 10, address: "10.10.0.31:7430"}
captures:
  - {name: capture, count: 10, address: "10.10.0.31:7410"}
agents:
  - name: front
    count: 10
    address: "10.10.0.31:7440"
    hosts:
      - name: emulators
        interface: decoy0
        address: 10.11.0.2
        port: 7500
        decoys:
          - {name: server, count: 36, tier: cheap, persona: server}
          - {name: plant, count: 4, tier: cheap, persona: plant}

  # Each of six hypervisors runs ten guests: server-vm-1-1 on decoy1 to plant-vm-6 on decoy10.
  - name: hypervisor
    count: 6
    address: "10.10.0.51:7440"
    hosts:
      - name: server-vm
        count: 9
        interface: decoy1
        address: 10.12.0.2
        port: 7500
        vm: {qemu: {cpus: 4, memory_mib: 8192}}
        decoys: [{name: server-vm, tier: full, persona: server}]
      - name: plant-vm
        interface: decoy10
        address: 10.12.1.2
        port: 7500
        vm: {qemu: {}}
        decoys: [{name: plant-vm, tier: full, persona: plant}]
