# One honeynet. Relative paths start at this file's directory.
version: 1
rules: rules.yaml

# Record each persona from a full machine with `decoysplice persona learn`.
personas:
  debian: debian.yaml

# The addresses that your router sends to the switches.
services:
  - addresses: 203.0.113.0/28
    persona: debian
    ports: {22: ssh, 25: smtp}

controllers:
  - {name: controller-1, address: "10.10.0.11:7400"}
  - {name: controller-2, address: "10.10.0.12:7400"}
  - {name: controller-3, address: "10.10.0.13:7400"}

switches:
  - {name: switch-1, address: "10.10.0.21:7420", uplink: eth1}

# Each front machine runs a proxy, a capture node and an agent with emulators. Nodes
# with one IP address share a machine, which keeps half of the traffic off the network.
proxies:
  - {name: proxy-1, address: "10.10.0.31:7430", weight: 1}
  - {name: proxy-2, address: "10.10.0.32:7430", weight: 1}
  - {name: proxy-3, address: "10.10.0.33:7430", weight: 1}

captures:
  - {name: capture-1, address: "10.10.0.31:7410"}
  - {name: capture-2, address: "10.10.0.32:7410"}
  - {name: capture-3, address: "10.10.0.33:7410"}

# A host is a network namespace or a virtual machine whose only link is its agent's interface.
agents:
  - name: agent-1
    address: "10.10.0.31:7440"
    hosts:
      - name: cheap-host-1
        interface: decoy0
        address: 10.11.0.2
        port: 7500
        decoys:
          - {name: cheap-1, tier: cheap, persona: debian}
  - name: agent-2
    address: "10.10.0.32:7440"
    hosts:
      - name: cheap-host-2
        interface: decoy0
        address: 10.11.1.2
        port: 7500
        decoys:
          - {name: cheap-2, tier: cheap, persona: debian}
  - name: agent-3
    address: "10.10.0.33:7440"
    hosts:
      - name: cheap-host-3
        interface: decoy0
        address: 10.11.2.2
        port: 7500
        decoys:
          - {name: cheap-3, tier: cheap, persona: debian}
  # Attackers run code on full machines, so keep those off the front machines.
  - name: agent-4
    address: "10.10.0.41:7440"
    hosts:
      - name: full-host-1
        interface: decoy1
        address: 10.11.0.6
        port: 7500
        decoys:
          - {name: full-1, tier: full, persona: debian, session_limit: 100}
