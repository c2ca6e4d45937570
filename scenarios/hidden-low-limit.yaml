# A fifth of the hidden peers have a flood limit of 6, and no reachable peer does.
name: hidden-low-limit
network:
  peers: 600
  links: 2400
  unreachable_fraction: 0.1
  peer_classes:
    - {share: 0.2, unreachable_only: true, flood_limit: 6}
mapper:
  probers: 6
