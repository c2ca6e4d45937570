# Three minority clients have rules of their own, which calibration must find.
# It may drop messages only on its own connections to the peers with a flood limit of 8.
name: mixed-clients
network:
  peers: 2000
  links: 17000
  unreachable_fraction: 0.1
  peer_classes:
    - {share: 0.2, replace_bump_percent: 25}
    - {share: 0.1, replace_bump_percent: 5, channel_expiry: 45s}
    - {share: 0.02, replace_bump_percent: 12, flood_limit: 8, channel_expiry: 90s}
mapper:
  probers: 8
