# A single hidden peer, which never expires a channel.
name: hidden-no-expiry
network:
  peers: 600
  links: 2400
  unreachable_fraction: 0.002
  peer_classes:
    - {share: 1, unreachable_only: true, channel_expiry: 0s}
mapper:
  probers: 6
