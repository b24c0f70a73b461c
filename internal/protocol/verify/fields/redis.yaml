# Applies to a generic protocol that the deployment names "redis".
version: 1
protocol: redis
rules:
  # redis-cli opens with COMMAND DOCS. Its order is that of a hash table with a
  # random seed.
  - {command: '(?i)^COMMAND(?: (?:DOCS|INFO|LIST)\b|$)', unordered_lines: true}
