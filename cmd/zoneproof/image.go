package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"zoneproof/internal/host/image"
)

func imageCommand() *cobra.Command {
	var (
		registry             image.Registry
		binary, architecture string
	)
	push := &cobra.Command{
		Use:   "push REGISTRY/REPOSITORY:TAG",
		Short: "Pack a zoneproof binary into an OCI image, and upload it",
		Long: `Pack a zoneproof binary into an OCI image, upload it, and print its name by digest.

It needs no container engine. It logs in with what Docker's config.json holds for the registry.`,
		Example: "  zoneproof image push registry.example.com/zoneproof:v2",
		Args:    oneArgument("the name to give the image"),
		RunE: func(cmd *cobra.Command, args []string) error {
			defer showWait(cmd, "packing and uploading")()
			return tell(cmd)(registry.Push(cmd.Context(), args[0], binary, architecture))
		},
	}
	push.Flags().StringVar(&binary, "binary", "/proc/self/exe", "`file` to pack")
	push.Flags().StringVar(&architecture, "arch", runtime.GOARCH, "`architecture` that the binary is for")
	insecureRegistryFlag(push, &registry.Insecure)
	cmd := &cobra.Command{
		Use:     "image",
		Short:   "Make the images that hosts run",
		Example: push.Example,
		Args:    cobra.NoArgs,
		RunE:    showHelp,
	}
	cmd.AddCommand(push)
	return cmd
}

func insecureRegistryFlag(cmd *cobra.Command, insecure *bool) {
	// On, a registry at a public address needs no certificate. It is off since the network could then read credentials, or
	// change what a tag names. Turn it on only on a network that you trust. Nothing was measured, and it has no journal entry.
	cmd.Flags().BoolVar(insecure, "insecure-registry", false, "allow plain HTTP to a registry that is not at a loopback or private IP address")
}
