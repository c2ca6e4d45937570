package harness

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"gossipmap/client"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/scenario"
)

// Serve restarts the coordinators of the finished Run in outputPath, passes their
// URLs to handleReady, and blocks until ctx ends. It starts no network or prober.
func Serve(ctx context.Context, outputPath string, launch cluster.Launch, handleReady func(apiURLs []string)) error {
	output, err := lockOutputDirectory(outputPath, 0)
	if err != nil {
		return err
	}
	defer output.Close()
	if disks, _ := os.ReadDir(output.getPath(stateDirectory)); len(disks) == 0 {
		return fmt.Errorf("%s holds no coordinator disks; only gossiplab run and demo write them", output.getPath(stateDirectory))
	}
	loaded, err := scenario.Load(output.getPath(scenarioFile))
	if err != nil {
		return err
	}
	local, clusterContext, err := cluster.New(ctx, output.buildClusterConfig(loaded, launch))
	if err != nil {
		return err
	}
	defer local.Stop()
	if err := local.StartCoordinators(); err != nil {
		return err
	}
	session, err := measure.NewSession(client.Config{URLs: local.APIURLs})
	if err != nil {
		return err
	}
	defer session.Close()
	if err = session.WaitForCoordinators(clusterContext); err == nil {
		handleReady(local.APIURLs)
		<-clusterContext.Done()
	}
	if ctx.Err() != nil {
		return nil
	}
	return cmp.Or(context.Cause(clusterContext), err)
}
