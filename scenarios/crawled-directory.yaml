# Most entries are dead, some peers have two IDs, and others are delisted while they still relay.
name: crawled-directory
network:
  peers: 1500
  links: 9000
  unreachable_fraction: 0.15
  churn: {peers_per_hour: 0.1, delisted_per_hour: 0.3}
  directory: {dead_fraction: 0.6, alias_fraction: 0.03}
mapper:
  probers: 8
