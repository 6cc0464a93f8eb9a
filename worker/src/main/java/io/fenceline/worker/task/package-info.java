/** What a running task uses: cores, threads, output and checkpoints. */
package io.fenceline.worker.task;
