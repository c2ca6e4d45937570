# The mapper is configured with too high a flood limit and too low a bump.
# It must still map every link, without a disconnect or a drop between peers.
name: wrong-settings
network:
  peers: 600
  links: 2400
  replace_bump_percent: 12
  flood_limit: 6
mapper:
  probers: 6
  replace_bump_percent: 10
  flood_limit: 10
