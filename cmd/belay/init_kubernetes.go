package main

import (
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/provision"
)

func initKubernetesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "kubernetes DIR",
		Short: "Gather the voters' files that init wrote, for a Kubernetes Secret",
		Long: `Gather the voters' files that init wrote, for the Secret that deploy/kubernetes.yaml mounts.

The pods share one configuration, and start on empty volumes. Run this again after
"belay certs renew": it then copies only the certificates.`,
		Example: `  belay init cluster --voter=validator-{0,1,2}.belay-peers --settlement URL --chain URL --archive URL
  belay init kubernetes cluster`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := provision.Kubernetes(args[0])
			if err != nil {
				return err
			}
			return say(cmd, `The Secret's files are in %s. For a new cluster, run:
  kubectl create secret generic belay --from-file=%[1]s
  kubectl apply -f deploy/kubernetes.yaml
Once all its pods run, do this for each:
  kubectl exec validator-0 -- belay found`, folder)
		},
	}
}
