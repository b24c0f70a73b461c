# Applies to a generic protocol that the deployment names "redis".
version: 1
protocol: redis
types:
  signed_gauge: {check: shape, pattern: '-?\d+(?:\.\d+)?[BKMGTP%]?'}
  replication_id: {check: token, pattern: '[0-9a-f]{40}', same_length: true}
rules:
  # redis-cli opens with COMMAND DOCS. Its order is that of a hash table with a
  # random seed.
  - {command: '(?i)^COMMAND(?: (?:DOCS|INFO|LIST)\b|$)', unordered_lines: true}
  # These list a hash table too. Replies of pairs, such as HGETALL's, stay
  # ordered, since sorted lines would hide an exchange of two values.
  - {command: '(?i)^(?:KEYS|SMEMBERS|SINTER|SUNION|SDIFF) ', unordered_lines: true}
  # The sections with an uptime or with counters are left out: no translation
  # continues those, so the attacker would see them fall at the handoff.
  - command: '(?i)^INFO(?: (?:clients|keyspace|memory|replication))+$'
    fields:
      - '^\${gauge}$'
      - '^(?:connected_clients|blocked_clients|client_recent_max_\w+|used_memory\w*|allocator_\w+|rss_overhead_\w+|mem_fragmentation_\w+|mem_clients_normal):{signed_gauge}$'
      - '^db\d+:keys=\d+,expires=\d+,avg_ttl={gauge}$'
      - '^master_replid:{replication_id}$'
