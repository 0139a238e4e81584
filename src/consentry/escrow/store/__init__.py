"""What an escrow stores: results, saved steps and retained inputs."""
